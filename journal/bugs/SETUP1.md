# SETUP1: `mirror-config` is silent on set-ups that cannot work, and moves marks to another queue on EOS

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_obstacles.py`

**How it showed.** It had no warning for hosts in a VRF or in VXLAN, a port that rewrites DSCP, or an address that the switch lacks. It did not know EOS's default queues. It printed a changed session, which SONiC ignores, and a tunnel that treats DSCP otherwise than SONiC's own.

**Fix.** Both systems' configurations are read into one model of routed interfaces and rewriting, which `topology/obstacles.py` judges. Without `--running` it says what was not checked. A changed session needs the undo first, and a switch with several ASICs is refused as such.
The tunnel follows SONiC's `ipinip.json.j2`: `uniform` on Broadcom but for leaves, and elsewhere `pipe` with the QoS map. `--os sonic` is taken to be Broadcom.

**Left.** No hardware has run it. EOS's default map beyond DSCP 0 to 7 is recalled from its manual. A policy on EOS is named, and not followed to its ACLs.
