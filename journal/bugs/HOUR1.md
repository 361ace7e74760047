# HOUR1: While a prober stutters, a busy host can get `hosts_silent`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_stalls_between_a_probers_pauses_do_not_add_up_to_a_silence`
- **Found by:** [an independent record of one hour](../hours-record.md)

**How it showed.** At 1,200 switches, one of two probers was paused for 1.5 s in every 2 s. Three false notices came in the hour, of 1 to 6 s each, and one in a repeat of 50 s. None came without the stutter, or in three runs with 12 racks. [OUT21](OUT21.md) has the same symptom.

**Cause.** There were two, and the test needs both mended. `Baselines._note_silence` left out a report's `idle_s`, so a pause was no gap. And gaps were noted only in the first 5 s of a silence, however broken those were.

**Fix.** A pause is a gap, and gaps count until a silence has been unbroken for longer than a stall. The hour was not run again.

**Cost.** While its prober keeps being paused, a single silent host gets no notice.
