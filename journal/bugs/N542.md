# N542: Stalled hosts beside an overflowing capture start a mended leaf's clean spell again

- **State:** open
- **Kind:** other
- **Test:** none: it has shown only where real captures overflow, and then for some leaves and not others
- **Found by:** the check from outside
- **Known issue:** If a rack stalls while an analyzer's `copies_overflowed` grows, the alert of a mended leaf above it can take over 60 s to resolve.

**How it showed.** At d36042b three alerts of the audit took 60 to 72 s to resolve. In a drill, ten leaves were mended; then racks below them stalled
while an analyzer stuttered. Three resolved 25 to 39 s later than the rest, and none did without the stalls. Once the localizers logged a sound leaf
as proved to lose a third or more, though no alert was written.

**Cause.** Not traced. It seems that what stalled hosts leave unanswered is put on the leaf when the copies below it are lost in the overflow. Eight
simulations with gaps in the mirrors did not repeat it.

**Not known.** Whether the fixes of [N537](N537.md) and [N600](N600.md), which came later, have mended it.
