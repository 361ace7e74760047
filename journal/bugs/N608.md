# N608: A ToR that eats one class of traffic is called down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_tor_that_eats_one_class_is_not_called_down_between_two_turns_of_the_census`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6600007`, `tor-2-1` ate all of `storage`. It was rightly paged, and 3 s later its kind became `down`, though `default` still passed.

**Cause.** Its trial sent only `storage`, so only the census showed that anything passed. Each class has its own stream of that, which takes the racks in turn: with two classes, once in 1.5 s.
That is just the silence after which a switch is called down.

**Fix.** An alert that names one class becomes `down` only after 5 s of silence. The test fails without the fix.

**Cost.** Such a switch that then does die is called `down` 3.5 s later. It has been paged already.
