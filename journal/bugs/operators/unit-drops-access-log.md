# Under the shipped unit, journald dropped most of a busy router's access log

**Found by** reading journald.conf(5): a service may log 10,000 lines in 30 s, or at most six times that, and is not told of the rest. It has not been run under systemd.

**Fix.** The router's unit lifts that limit. A log that is too slow then holds the router back, which answers `NOLOG`, as for any other place.
A file of its own would also do, but needs a rule for rotating it.

**Test.** `the_routers_unit_keeps_every_line_of_the_access_log` reads the unit.
