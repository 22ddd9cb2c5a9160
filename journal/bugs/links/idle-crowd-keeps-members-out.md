# A crowd of silent connections kept operators out

**Found by** the independent test of links and logins. The scripts are `idle-crowd-keeps-members-out` and `console-crowded-out`.

**How it showed.** With 1,100 silent connections to each approver, each from its own address and made again when closed, `alerts` nearly always failed. With 300 at the console, no request with the password was answered.

**Cause.** Both closed a connection of the host that had the most, which means nothing when each has one. Links then took the highest address, however new its connection was. The console took the oldest, though it had spoken, and its 256 places turned over within milliseconds.

**Fix.** Both now use one rule, `Strangers`. A host with more connections than an honest one would have loses its own. Otherwise the oldest silent one of any host goes, and ties go against the oldest.
The console also lets a crowd push out no connection in its first 250 ms. Newcomers wait in the kernel's queue meanwhile, where their first message arrives.

**Tests.** `a_crowd_of_hosts_pushes_out_its_own_oldest_and_none_that_has_spoken` and `a_silent_crowd_pushes_out_its_own_and_not_before_they_could_have_spoken`.

**Cost and limit.** A full console takes about 1,000 new connections a second. A crowd that does begin handshakes, from more addresses than there are places, leaves an honest client only the time in which those turn over.
