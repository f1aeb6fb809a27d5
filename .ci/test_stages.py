"""A runner that lost a failure would hide every other one, so it has tests of its own."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

STAGES = """
case $0 in
    fails) echo the reason; exit 3 ;;
    dies) kill -9 $$ ;;
    hangs) sleep 1000 & echo $! >pid; wait ;;
    leaves) setsid sleep 1000 & echo $! >pid ;;
    stops) sleep 1000 & echo $! >pid; kill $PPID; wait ;;
    ping) mkfifo pipe; echo >pipe ;;
    pong) until [ -e pipe ]; do sleep 0.1; done; cat pipe ;;
    slow) sleep 0.5; touch slow ;;
    checks) [ -e slow ] ;;
    *) touch "$0" ;;
esac
"""


class Stages(unittest.TestCase):
    def play(self, plan: str, stage_s_max: int = 600) -> tuple[int, str]:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        call = f"main({plan!r}, ['sh', '-c', {STAGES!r}], Path('logs'), {stage_s_max})"
        program = f"import sys; sys.path[0] = sys.argv[1]; from stages import *; sys.exit({call})"
        command = [sys.executable, "-B", "-c", program, str(Path(__file__).resolve().parent)]
        ended = subprocess.run(
            command, check=False, cwd=self.folder, stdout=subprocess.PIPE, text=True
        )
        return ended.returncode, ended.stdout

    def assert_child_has_ended(self) -> None:
        try:
            stat = Path(f"/proc/{(self.folder / 'pid').read_text().strip()}/stat").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return
        self.assertIn(") Z ", stat)

    def test_stages_run_side_by_side_unless_they_must_wait(self) -> None:
        for plan in ["ping:\npong: nice", "slow:\nchecks: slow"]:
            self.assertEqual(self.play(plan)[0], 0, plan)

    def test_a_failure_is_shown_last_and_skips_only_what_needs_it(self) -> None:
        status, said = self.play("fails:\nneedy: fails\nneedier: needy\nother:")
        self.assertEqual(status, 1)
        self.assertRegex(said, r"the reason\n.* FAILED: fails\n$")
        self.assertEqual({it.name for it in self.folder.iterdir()}, {"logs", "other"})

    def test_a_killed_stage_fails_the_run(self) -> None:
        self.assertEqual(self.play("dies:")[0], 1)

    def test_a_hang_is_ended_and_named(self) -> None:
        status, said = self.play("hangs:", stage_s_max=2)
        self.assertEqual(status, 1)
        self.assertRegex(said, r"hangs +HUNG")
        self.assert_child_has_ended()

    def test_no_process_outlives_a_run_that_passes_or_is_stopped(self) -> None:
        for plan, status in [("leaves:", 0), ("stops:", 1)]:
            self.assertEqual(self.play(plan)[0], status)
            self.assert_child_has_ended()
