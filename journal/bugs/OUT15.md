# OUT15: Sound leaves get `ambiguous_loss` where their ToRs police IP-in-IP harshly

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_leaves_get_no_notice_for_what_their_tors_drop_with_a_bucket_of_one_packet`

**How it showed.** On real processes, with both ToRs of a pod limited to 3,000 a second and a bucket of one packet, their leaves got that notice six times in 200 s. The simulator shows it with no fault at all.

**Cause.** So small a bucket is learnt as a limit of about 50, and loopbacks then go round the ToR. The few that still visit it come singly, so their loss cuts no run short, and the policer never seems to have just been overrun.

**Fix.** A trial of loopbacks gives no such notice while most neighbours on its side are known to let hardly any through.

**A wrong guess.** That the new search behind policers had caused it. Before that the notice stood for 41 s, and after it for 4 s.
