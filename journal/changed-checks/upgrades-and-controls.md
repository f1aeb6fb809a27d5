# An old relay's last second, and a control that needs consent

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `promise_check/upgrade.py` | A relay of 0.6.0 or 0.5.0 is stopped with SIGTERM before the upgrade. One of 0.7.0 is still killed. | A run from 0.6.0 failed: the relay lacked the last six facts. Those releases sync once a second, so a kill loses them before any upgrade. With 0.6.0 alone, a kill just after an upload lost it in 6 of 6 tries, and SIGTERM in none. A kill of 0.8.0 lost none. The upgraded relay must still hand on every fact. |
| `space/housekeeping-cancels-deletion` | In the control, the tablet wakes during the wait. | The control keeps that device, so R18 now needs its consent. The case with its trigger is the same. |
