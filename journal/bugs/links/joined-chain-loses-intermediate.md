# A chain that no client could use replaced a good one

**Found by** the independent test of links and TLS. 0.3.0 has it too.

**How it showed.** After SIGHUP every new connection failed, and `health` said `ok`. In one case `cat` had joined two files, the first with no final line break. In the other, the renewed certificate was followed by last time's intermediate.

**Cause.** The PEM reader takes a line with both an `END` and a `BEGIN` for an end, and skips the next certificate in silence. And the check of a chain looked only at dates and purpose.

**Fix.** Each `BEGIN` is put on a line of its own, so the joined file loads whole. The path from the first certificate is then followed by signatures, in any order, since a renewed issuer may keep its name. If it stops short of a root while
the file holds other certificates, the file is refused.

**Test.** `a_chain_loads_whole_however_it_was_joined_and_only_if_its_links_hold` in `io/gateway/tests/certificates.rs`. It was seen to fail with either half of the fix taken out.

**Cost.** A file with an unrelated certificate after an unfinished path is refused, though clients might have ignored it. A file that leaves its intermediates out altogether still loads: the router does not know which roots its clients trust.
