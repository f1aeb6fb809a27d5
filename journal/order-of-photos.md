# The order of photos and notes

**Decision:** not merged. [order-of-photos.patch](order-of-photos.patch) gains, but misses its targets and fails five tests.

## The problem

A link's transfers take turns of four pages, whatever they carry. So a short wake brings parts of many photos and finishes few.
A backlog of over 64 notes takes turns with them. The targets were 97% for `photos_in_turn` and 98% for `caught_up_link`.

## What the patch does

Each gain is in points of `photos_in_turn`, from one run of 200 photos with that part switched off. One photo is half a point.

| Part | Gain |
| --- | --- |
| A link sends notes, then chunks that somebody waits for, then further copies. Of each kind, the shortest goes first. | Not measured apart. All parts together gain 11. |
| An upload leaves its mailbox only under 60 KiB/s, and not under 1 MiB/s. It must start again at the other. | 3. The cost with one slow relay was not measured. |
| Chunks start with 256 KiB of credit, and are confirmed at half of it. | 0.5, and 0.8 for notes |
| A phone's further copies wait while another link moves awaited chunks. | None: -0.5. Drop it. |
| Not in the patch: 60 KiB/s for downloads too. | 1.5 more, and none in the storm |

It also adds `mbit` and `wake_s` to scenarios, and the two scenarios below.

## Figures

Percentages before and after, from `fleet sim` and `check_history.py --links`. Before is 0.7.0 in the rows with plain "Two", and otherwise
0.8.0 without the patch. A lone figure is with the patch. Each is one run, and nothing was tuned on seed 13.

| Scenario, seed | Relays | `photos_in_turn` | `caught_up_link` | `notes_on_time` |
| --- | --- | --- | --- | --- |
| `photos`, 1 | Three, `--cells 1` | 78.0 to 85.5 | 100.0 to 100.0 | 99.9 to 100.0 |
| `photos`, 1 | Two, `--no-direct` | 72.5 to 83.5 | 100.0 to 100.0 | 99.0 to 100.0 |
| `photo-storm`, 1 | Three, `--cells 1` | 54.2 to 71.1 | 34.8 to 52.3 | 56.2 to 82.0 |
| `photo-storm`, 1 | Two, `--no-direct` | 50.7 to 62.7 | 31.9 to 50.0 | 57.1 to 70.5 |
| `photos`, 13 | Two | 76.1 to 89.1 | 100.0 to 100.0 | 99.6 to 99.7 |
| `photos`, 13 | Three, `--cells 1` | 93.5 | 100.0 | 99.0 |
| `photo-storm`, 13 | Two | 60.8 to 72.6 | 26.4 to 47.7 | 81.8 to 92.1 |
| `photo-storm`, 13 | Three, `--cells 1` | 81.7 | 49.2 | 92.5 |

## What fails

These tests in `tests/node` fail with the patch. Their causes have not been traced, and the patch has no test of its order.

- `full_queues_in_both_directions_answer_busy_and_do_not_deadlock`
- `a_save_that_a_busy_relay_turns_away_does_not_put_the_answers_out_of_step`
- `an_upload_to_a_service_skips_the_store_on_any_link_but_a_slow_one`
- `a_pull_that_queues_behind_other_links_is_not_made_twice`
- `of_two_uploads_that_crawl_the_later_one_is_cut`

## What may explain the rest

Both come from reading the code, and neither is measured.

- A receipt names the bulk heads of all devices, and waits until they are held. So a device must fetch the others' photos before it sees its own acknowledged.
- A note that replaces a large value descends from its chunks, and so from every earlier photo in that log. So does each later note. No order helps that.
