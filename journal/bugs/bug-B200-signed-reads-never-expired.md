# B200: a signed read never expired

**Found by** an independent test of the guards, by reading.

**How it showed.** A gateway reads a user's answer with a request that the user's key has signed. Whoever got a copy of that request could read the answer for as long as the judge kept it. After a restore, the same number could name another of that user's answers.

**Cause.** The request named only the answer's number. It is sent only to replicas, under TLS, so a copy takes a replica that was once in a thief's hands, or a leak of the gateway's memory.

**Fix.** It also names a log time, after which replicas refuse it as `Late`. The client signs for two minutes, and signs again if it is told so.

**Rejected.** Binding it to the connection's key, since a connection need not have one.

**Cost.** Eight bytes. A client that has yet to hear the time asks twice. A restore takes log time back, so a request from the undone time lasts until the new log has passed that time.

**Test.** judge `a_copy_of_a_signed_read_is_of_no_use_once_it_has_expired`.
