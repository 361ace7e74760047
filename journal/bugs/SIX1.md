# SIX1: Among many faults, a shut link was paged, and a spine's chip was warned of for its leaf's loss

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** the first 11 seeds of the campaigns `dual-stack` and `ipv6`, at `a7ac82e7`
- **Known issue:** Among many faults on fabrics with IPv6, a shut link was once paged, and a spine's chip once had a warning for its leaf's loss.

Neither case shows anything of a family, but neither was run in IPv4.

**`dual-stack:83800005`.** The link from border-3 to spine-0-1 is shut, and is paged at 15.3 s for 2.1%. The losses listed are loopbacks of all four classes.
The link reads as dead and not as shut, so some routed probes seemed to die on it. A likely source is spine-1-0, which drops 92% of large packets with their copies, while one prober is paused.

**`ipv6:83800003`.** leaf-2-1 drops 0.1% of what comes down, with its copies. At 6.1 s chip 2 of spine-1-0 gets a warning. That chip has only the link to that leaf, and a shut link to a border.
The losses that were read are nearly all loopbacks bound for that leaf.

**Next.** Cut each down with `hopsight sweep replay`, and try it with `families: [4]`.
