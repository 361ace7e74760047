# C28: The console's guide said that peers' loss is over five minutes

- **State:** fixed
- **Kind:** other
- **Test:** none: only a sentence changed

**Cause.** `Evidence.take_background` keeps nine tenths at each view, and there are two views a second, so it is over about five seconds. **Fix.** The guide says so.
