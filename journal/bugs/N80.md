# N80: A switch that drops nearly all large packets is first alerted as `down`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_switch_that_was_shown_to_pass_small_packets_is_not_first_alerted_as_down`

**How it showed.** In `loud:400002` one alert said both `down` and "mainly of large packets", for 10 s.

**Cause.** A first alert is called `down` if nothing is known to have passed since its last loss, and news of small probes can be older than that.

**Fix.** Not if the same proof shows that small probes are spared. Such a switch can still be called down after 1.5 s of silence.
