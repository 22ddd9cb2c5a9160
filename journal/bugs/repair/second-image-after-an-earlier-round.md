# A second image, after a round was given up for one at an earlier index

Seed 26 of the simulator's `disks` mode found this once leases had changed its timing.

A copy asked for an image at entry 193, which had yet to commit. Its sources had given up the entries that it had missed, and began to store them again from 193 on.
The round was then given up for one at 191. The sources dropped 192 and 193 from memory without storing them, so after its image the copy could not follow the log, and took another.

A source now stores from the last entry that it has applied, if that is earlier. No later round can be before that.
