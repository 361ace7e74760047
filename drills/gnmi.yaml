# Two levels with bundles, for docs/gnmi.md: `hopsight up --scenario` with this, and then `hopsight lab gnmi`.
# As a drill nothing serves the feed, so it shows that the promises are kept without it.
name: gnmi
seed: 1
duration: 30
fabric: {pods: 1, tors_per_pod: 4, leaves_per_pod: 1, spines_per_plane: 1, borders: 2, hosts_per_tor: 6, levels: 2, parallel_links: 2}
settings:
  gnmi: {gnmic: ["127.0.0.1:57400"], insecure: true, out_of_band: true}
events:
  - {at: 4, for: 20, kind: switch_down, switch: tor-0-1}
  - {at: 10, for: 18, kind: loss, switch: border-0, peer: tor-0-2, member: 1, rate: 0.02}
