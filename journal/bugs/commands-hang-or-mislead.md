# Commands that died, hung or misled

Found by the testers of the command line, of relays and of earlier leads (models), on 6a26ea1. The tests are in
`crates/kinfold-cli/tests/cli/stuck.rs`, and those of the last two rows in `local.rs`.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| full-disk-log-kills-serve, log-write-kills-relay | `serve` and `relay` ended when their log could not be written. | The logger reported a failed write with `eprintln!`, which panics. | It reports none. |
| timeout-ignored-when-host-suspended | With `serve` suspended, every command hung. | The socket had no deadline. | The greeting has 30 s, and with `--timeout` every answer has that and 5 s more. |
| listen-address-gone-blocks-offline | A phone that had left its network could neither save nor read. | Every command bound the port, and failed if it could not. | Only `init` and `serve` fail. Other commands go on without listening, and keep the phone's address. |
| draft-wait-is-silent | `put --wait` on a draft said nothing. | A wait explained only the network's obstacles. | It also says what is missing, once that has stood for 2 s. |
| json-wait-hides-code | `--wait --json` waited for yeses, and nothing could show their code. | The code was advice, which `--json` and `--quiet` drop. | A command that has the phone to itself prints it as output. Under `serve`, `requests` has it, so the output stays one line. |
| killed-up-says-running | `up` said "Running" of half a cluster. | The mark of a cluster was made first. | A second mark stays until the cluster is whole. |
| demo-ignores-ctrl-c | The demo went on for 120 s after Ctrl-C. | It went on running commands whose relays the signal had ended. | It looks for a signal before each. Only the case shows this, since it needs a signal within a window of time. |
| down-link-keeps-data | `down LINK --delete` deleted only the link. | `remove_dir_all` follows no link. | It is given the real path. |
| token-with-spaces-taken-for-file | A message with a token was taken for a file, or for an option. | The test wanted 24 letters in a row, and a leading dash went to the parser of options. | Spacing no longer counts. A word with a token in it is no option, for the commands that take tokens. |

**Cost.** A command that cannot listen does not say so.

**Given up.** `allow_hyphen_values` for tokens: a token may be several words, so it would swallow the options after it.

**The demo's own race.** One demo in 13 on a busy machine said "1 files came back, of 204". By reading, it exported from the laptop once one guardian's
receipt covered what the laptop had fetched so far, which may be a part, and need not be settled. It now waits until the laptop has as many facts as
the phone, and none pending. The failure was seen once, and was not reproduced.
