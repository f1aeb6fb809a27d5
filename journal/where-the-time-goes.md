# Where the time goes

## The questions for many machines

One machine holds neither the phones of the peak nor the delay between sites. The main job is `scenarios/machines/peak.toml`.

| Question | Smallest cluster that answers it |
| --- | --- |
| 1. At its whole share of the peak, what makes a cell's saves late when a site loses power or is cut off? Are the test's own machines to blame? | One cell, 18 forwarders and 21 machines of phones |
| 2. Where does the time go at full size, with no fault? | Six times that |
