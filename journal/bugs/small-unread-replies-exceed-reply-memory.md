# Small unread replies of many connections exceed the memory of replies

- **Found by:** an audit of the limits (model-labelled).
- **How it shows:** 4,000 connections that pipeline reads of 120,000 bytes and read nothing grow a cache by 490 MiB. At the limit of 50,000 connections that would be 6 GiB.
- **Cause:** The first 128 KiB of each connection's replies are not charged, so that an ordinary read touches no shared counter and is never refused. Only the 30 s limit of a stalled client frees them.
- **Open.** A fix can charge all of a connection's output once its socket is full, and reset such connections at once while the memory of replies is full.
