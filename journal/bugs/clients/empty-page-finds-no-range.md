# A descending page of an empty span found no range

**Found by** the independent test of clients, with a program of its own.

**How it showed.** The embedded client's `page` of `""..""` failed after 10 s, and meanwhile `health` called a sound cluster critical.

**Cause.** A descending page goes to the range just below its end, and none lies below the empty key.

**Fix.** An empty span is read ascending, which gives the same nothing.

**Test.** `every_method_does_what_it_says`. It was seen to fail with the fix taken out.

**Cost.** None.
