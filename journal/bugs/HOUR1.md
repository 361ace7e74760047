# HOUR1: While a prober stutters, a busy host can get `hosts_silent`

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** [an independent record of one hour](../hours-record.md)

**How it showed.** At 1,200 switches, one of two probers was paused for 1.5 s in every 2 s. Three false notices came in the hour, of 1 to 6 s each, and one in a repeat of 50 s. None came without the stutter, or in three runs with 12 racks. [OUT21](OUT21.md) has the same symptom.

**Cause.** Not proved. `Baselines._note_silence` leaves out a report's `idle_s`, so two stalls with a pause between them may count as one silence.

**Fix.** None tried.
