# DECI11: With several fabrics, localizers judged probers by a plan that none of them had

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/plan/test_domain_plans.py`
- **Found by:** a review of the code

**How it showed.** With fabrics of 2,000 and 20 racks, the large one's lean pace was 77% and the localizer's 38%, so it missed real shedding. With 400 and 20, the prober was busy and the localizer ordered no top-ups.

**Cause.** Probers plan for their own fabric, and the others for the whole fleet.

**Fix.** Each prober reports its lean pace. The fleet counts as busy if any fabric's plan is.

**Cost.** A small fabric beside a busy one gets top-ups in place of some marked probes. An older prober is still judged by the fleet's pace.
