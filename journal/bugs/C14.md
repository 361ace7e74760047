# C14: A stranger could hold 64 MB on each connection to a mailbox

- **State:** fixed
- **Kind:** security
- **Test:** `tests/security/test_unfinished.py::test_a_transport_does_not_take_in_megabytes_from_a_stranger`

**How it showed.** Ten connections took 662 MB. A limit of 2 s on the handshake freed it sooner, and left the peak as it was.

**Cause.** ZeroMQ has one limit on a frame's length, before the handshake and after it, and a message was one frame.

**Fix.** A message goes in frames of 64 KB, which ZeroMQ delivers all together or not at all. A caller who announces a longer frame is
hung up on at once.

**Cost.** The protocol changes: a node from before this cannot exchange long messages with one from after it. A long message is copied
once more when it is received.

**Attacked.** The line was cut 72 times in the middle of messages of up to 2 MB. None arrived short or mixed, and one of 100 MB arrived
afterwards.
