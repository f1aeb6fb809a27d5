//! A model of one partition's move, with two writes, kills of the command, and failovers of both cells.

use stateright::{Checker, Model, Property};

/// What the move relies on.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    ClosedCellRefuses,
    CloseWaitsForCommits,
    CloseReachesTwoSites,
    ChangesAreCopied,
    OpenReachesTwoSites,
    NextCommandAsksNewCell,
}

/// The move, without one of its conditions.
struct Move(Option<Condition>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Partition {
    is_open: bool,
    /// One bit for each.
    writes: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// In the old cell and in the new: as its primary has it, and as a failover would leave it.
    primaries: [Partition; 2],
    standbys: [Partition; 2],
    /// For each write, the cell that has let it begin.
    under_way: [Option<usize>; 2],
    confirmed: u8,
    /// The last one that the command has taken, as in `moving.rs`.
    step: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Begin { write: usize, cell: usize },
    Commit { write: usize },
    FailOver { cell: usize },
    Step,
    RunAgain,
}

impl Move {
    fn has(&self, condition: Condition) -> bool {
        self.0 != Some(condition)
    }

    fn step(&self, world: &mut World) -> Option<()> {
        let ([old, new], is_written) = (&mut world.primaries, world.under_way.contains(&Some(0)));
        world.step += 1;
        match world.step {
            1 => *new = Partition { is_open: false, ..*old },
            2 if is_written && self.has(Condition::CloseWaitsForCommits) => return None,
            2 => old.is_open = false,
            3 if self.has(Condition::ChangesAreCopied) => new.writes = old.writes,
            3 => {}
            4 => new.is_open = true,
            5 => *old = Partition::default(),
            _ => return None,
        }
        match world.step {
            2 if self.has(Condition::CloseReachesTwoSites) => world.standbys[0] = *old,
            4 if self.has(Condition::OpenReachesTwoSites) => world.standbys[1] = *new,
            _ => {}
        }
        Some(())
    }

    fn run_again(&self, world: &mut World) {
        world.step = match world.primaries {
            [_, new] if new.is_open && self.has(Condition::NextCommandAsksNewCell) => 4,
            _ if world.step == 5 => 5,
            [old, _] if old.is_open => 0,
            _ => 2,
        }
    }
}

impl Model for Move {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let cells = [true, false].map(|is_open| Partition { is_open, writes: 0 });
        vec![World { primaries: cells, standbys: cells, ..World::default() }]
    }

    fn actions(&self, _: &World, events: &mut Vec<Event>) {
        events.extend([Event::Step, Event::RunAgain]);
        for one in 0..2 {
            events.extend([Event::Commit { write: one }, Event::FailOver { cell: one }]);
            events.extend([0, 1].map(|cell| Event::Begin { write: one, cell }));
        }
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut world = world.clone();
        match event {
            Event::Begin { write, cell } => {
                let is_let_in =
                    world.primaries[cell].is_open || !self.has(Condition::ClosedCellRefuses);
                world.under_way[write] = is_let_in.then_some(cell);
            }
            Event::Commit { write } => {
                let cell = world.under_way[write].take()?;
                world.primaries[cell].writes |= 1 << write;
                world.standbys[cell] = world.primaries[cell];
                world.confirmed |= 1 << write;
            }
            Event::FailOver { cell } => {
                world.primaries[cell] = world.standbys[cell];
                world.under_way = world.under_way.map(|at| at.filter(|at| *at != cell));
                // The command's session has ended, and its next step there fails.
                if cell == 1 && world.step < 4 {
                    self.run_again(&mut world);
                }
            }
            Event::Step => self.step(&mut world)?,
            Event::RunAgain => self.run_again(&mut world),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an open cell has every confirmed write", |_, world: &World| {
                world.primaries.iter().all(|it| !it.is_open || world.confirmed & !it.writes == 0)
            }),
            Property::always("some cell has them all", |_, world: &World| {
                world.primaries.iter().any(|it| world.confirmed & !it.writes == 0)
            }),
        ]
    }
}

#[test]
fn a_move_loses_no_write_and_needs_each_of_its_conditions() {
    use Condition::*;
    let is_safe = |without| Move(without).checker().spawn_bfs().join().discoveries().is_empty();
    assert!(is_safe(None));
    for condition in [
        ClosedCellRefuses,
        CloseWaitsForCommits,
        CloseReachesTwoSites,
        ChangesAreCopied,
        OpenReachesTwoSites,
        NextCommandAsksNewCell,
    ] {
        assert!(!is_safe(Some(condition)), "{condition:?} is not needed");
    }
}
