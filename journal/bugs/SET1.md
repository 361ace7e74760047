# SET1: `mirror-config` printed a set-up that can restart a SONiC switch

- **State:** fixed
- **Kind:** harm to a switch
- **Test:** `tests/cli/test_platforms.py`
- **Found by:** a test with outside inputs

**How it showed.** The running configuration of an NVIDIA switch got GRE type 0x88be, with exit 0. Its SAI refuses that, and `orchagent` then aborts on the branches up to 202411. Likewise `--os sonic-spectrum` gave a Broadcom switch a tunnel map that crashes it, and `mirror.limit` gave a Jericho chip a policer.

**Cause.** `DEVICE_METADATA.localhost.platform` was never read.

**Fix.** The platform chooses the make, and an `os` that contradicts it is refused, as is a limit on Jericho. An undo is never refused. The names come from the `platform_asic` files of sonic-buildimage at `f461166020`, and from mid-2023 for Tofino, which has since been removed there.

**Not covered.** No switch has run it. Without `--running` the platform cannot be checked; with no `os` either, a warning says which make is assumed. Refusing that case was considered, but it is how a set-up is first looked at, and the manual already says to give both.
A Jericho platform that is newer than the list is taken for an ordinary Broadcom one.
