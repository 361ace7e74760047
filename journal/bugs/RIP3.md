# RIP3: A sound spine whose mirror cannot copy full-size packets is paged for another spine's link

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** One spine's link to a border dropped every full-size packet with its copy. Another spine's mirror could not copy such packets, and it was named.

**Cause.** The fix for [FAB10](FAB10.md) takes a spine that copies none for their next hop, though only half of one spine's share is lost, and all after one border.

**Tried.** Requiring losses after most of the switches above it. In one simulated run nothing was then paged, and in another the sound border at the end of that link was.

`ff5ed72f` asked that most switches above lose towards it. That failed its own test, and was reverted.
