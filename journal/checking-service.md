# Checking time without service

The earlier check looked for wrong answers. The agreed image and the restart proofs also promise service, so `tests/promises/trials.py` was written from the documents alone, without the
product's source. Each trial has a cluster of its own. The machine had 32 cores and was busy, so its times are rough.

| Build | Run | Result |
|---|---|---|
| `7d10e52`, load average 118 to 146 | The usual mode, hot keys, restarts, operators' word, a new key, restores, and the upgrade from 0.3.0 | Every promise held |
| | A second node lost as soon as `status` shows every range whole: 20 times, and 11 more with ranges of 200 MB | Held each time |
| | `--strain overload` | **24 of 345,800 replies took 4.09 to 4.77 s,** against the promise of 4. No answer was wrong. Whether the busy machine explains that is not known |
| `536fabc`, load average 30 to 50 or more | The usual mode, with 339,370 commands | Held |
| | All eleven trials, once each, the one with large ranges too | Held |

The overload was not run again on `536fabc`. Neither build was checked under real power loss or at full size.
