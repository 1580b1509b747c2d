# Over TLS, the proxy cuts off its last replies

**It is fixed.**

**Found by** an independent test of the clients and connectors.

**How it showed.** A client pipelines reads, a write and `QUIT`, and begins to read a second later. If the replies exceed the sockets' buffers by under 16 KiB, their end never comes, although the write was made. One of 450 sizes showed it.

**Cause.** A connection had finished once TLS had taken all of its output. What TLS still held then had only the half second of the close. The follower asks TLS too.

**Fix.** A connection has finished, is idle, or has read its replies only once the kernel has all of them.

**Cost.** None that was measured. Such a connection now stays for up to the usual 45 s.

**Test.** `proxy_cuts_last_tls_reply.py` fails without the fix.
