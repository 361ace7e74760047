# N756: When work is short, a dead switch's fault lapses, and it is not called down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_bounded_work.py::test_when_work_is_short_a_loud_fault_that_goes_on_is_weighed_before_it_would_lapse`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8100251` a leaf dies, and is paged in 0.5 s as `loss` of 30%. It was called `down` only 11 s later.

**Cause.** The trial of a fault that has paged has the least claim to be weighed. With 46 other trials open it was not weighed for 9 s, so after 2 s its fault no longer counted as going on.
It then explained none of its neighbours' losses, which kept them all suspects, and the work short.

**Fix.** A loud fault that has had many losses since it was last weighed, 1.5 s ago, is weighed first. That leaf is now called `down` 1.9 s after its page.

**Cost.** Each loud fault takes one weighing in 1.5 s from the suspects. In a fleet of over 1,000 switches there may be dozens, so the order there is as it was; whether faults lapse there was not measured.
