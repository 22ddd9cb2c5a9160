# A process never said that it was ready on an abstract socket

**Found by** the independent test of the connectors.

**How it showed.** With `NOTIFY_SOCKET=@name`, nothing arrived.

**Cause.** The newest `sd-notify` takes that name for a file.

**Fix.** The standard library sends the datagram, and that dependency is gone.

**Test.** The script `abstract-notify-socket-never-ready`.
