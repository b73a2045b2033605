# Floors of views that a client does not know yet

**Problem.** A commit raised the floors of the paths that the client's description listed, and that is up to 2 s old. After a view was
added, or got another input, a session could miss its own write in it.

| option | outcome |
| --- | --- |
| The commit's reply lists the paths | That cache's configuration can be old too, a view can be added after the commit, and the reply of `FCOMMIT` is a fixed integer. |
| One floor for all views: the session's last commit | An order would stop every lagging aggregate from degrading. |
| A floor for each written table, from which the client derives a view's floor | Right for a new view, which the client must learn before it reads it. Wrong for a known view with a new input. |
| The same floors, sent with each read of a view; the cache derives | Chosen. |

The Go client sends only write floors above the view's own floor. They are token entries named `_table`, so released
clients carry them along. A Redis connection has no need for them: when a path gains an input, its floor rises once to the last write.
