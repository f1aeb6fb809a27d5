# The layout, and the links between relays

**Result:** an operator describes a service in one file, and one command makes all that its relays need. Relays prove their own keys to each other, on a port of their own. [cells.md](../docs/cells.md) is the manual. The code is in `layout/` of the core, and in `cells/` and `relay/between/` of the library.

## The problem

With PostgreSQL, the database said who held what, and its password said who belonged. Twins have neither. They need one value that they all agree on, and a way to know each other that the service's key cannot give, since every relay has that.
None of the choices below was timed. They were made by argument, and the tests show only that the chosen ones work.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Who may speak as a twin | Whoever has the service's key | A replaced machine could never be shut out, and one folder that is copied twice would be two twins. |
| | A certificate authority | One more thing that expires, for nothing that a list of keys lacks. |
| | **Each relay's own key, named in the layout** | Chosen. The raw-key TLS that phones use does it as it is. |
| Where | The phones' port, with another server name | It is public, often behind a PROXY header, and turns diallers away in a storm, just when twins must get through. |
| | **A port of its own** | Chosen. A stranger is dropped before a byte of theirs is read, and its connections share no bound. |
| What is "the same layout" | The same number | Two runs of `init` in two folders give one number to different layouts. |
| | **The same digest** | Chosen. The number only makes the error readable. |
| What the operator edits | The layout, which is then signed | Keys would have to be pasted in by hand. |
| | **A description, from which `init` makes keys, layout and settings** | Chosen. It checks every relay's settings before it writes a byte, and a key before anything that names it, so a killed run is finished by the next. |
| Who dials | Both sides, and a rule for which connection stays | Two connections may each replace the other. |
| | **The earlier site** | Chosen. Both sides probe each second, so the side that cannot dial still notices. |

At first a new layout could change no cell's relays, so that a rolling restart was safe without a lock. [changing-layouts.md](changing-layouts.md) has what replaced that.

## Wrong guesses

- **That a frame which was queued would leave.** A connection's queue goes with its task. A relay with a full disk greeted and ended at once, so its twin saw a bare hang-up and blamed the layout. A greeting now waits until the socket has it.
- **That three sure relays are a whole cell.** A relay stays sure while it is cut off. `status` now also wants a catching up that ended after the link came back. And it said "catching up" of a new disk beside an unsure twin, which never ends by itself.
- **That a 24 MiB save which hung showed a fault in the pump.** The test had dropped its guardians.
- **That two impostors would be unhealthy.** They were each other's twins. That test passed only while it won a race, and now asks for the cause of the refused link.
