"""A switch's set-up for Arista EOS. Untested on hardware."""

from hopsight.topology.switch_setup import COPY_DSCP, COPY_TTL, NAME, UNTESTED, SwitchSetup


def commands(setup: SwitchSetup) -> list[str]:
    """The mirror session, its ACL, decapsulation and the marks' traffic classes, for `configure session`."""
    lines = [f"! {UNTESTED}", f"ip access-list {NAME}"]
    for number, (mark, end, prober) in enumerate(setup.matches, 1):
        ends = f"host {prober} any" if end == "src" else f"any host {prober}"
        lines.append(f"   {10 * number} permit ip {ends} dscp {mark}")
    lines.append("!")
    # The filter is on each source's own line: a platform that cannot filter it then refuses the source too,
    # and never copies all that the port carries.
    for port in setup.entering:
        direction = "both" if port in setup.leaving else "rx"
        lines.append(f"monitor session {NAME} source {port} {direction} ip access-group {NAME}")
    tunnel = f"source {setup.address} destination {setup.analyzers} ttl {COPY_TTL} dscp {COPY_DSCP}"
    lines += [f"monitor session {NAME} destination tunnel mode gre {tunnel}", "!"]
    lines += [f"ip decap-group {NAME}", "   tunnel type ipip", f"   tunnel decap-ip {setup.address}", "!"]
    return lines + [f"qos map dscp {mark} to traffic-class {tc}" for mark, tc in setup.traffic_classes.items()]
