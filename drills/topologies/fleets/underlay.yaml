# The underlay of an EVPN site. Its servers are in tenants' networks, so it lists none.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
switches:
  - {name: spine1, address: 10.1.0.1, mac: "02:00:0a:01:00:01", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, leaf1, leaf2, leaf3, leaf4, leaf5, leaf6]}
  - {name: spine2, address: 10.1.0.2, mac: "02:00:0a:01:00:02", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, leaf1, leaf2, leaf3, leaf4, leaf5, leaf6]}
  - {name: spine3, address: 10.1.0.3, mac: "02:00:0a:01:00:03", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, leaf1, leaf2, leaf3, leaf4, leaf5, leaf6]}
  - {name: leaf1, address: 10.1.0.4, mac: "02:00:0a:01:00:04", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
  - {name: leaf2, address: 10.1.0.5, mac: "02:00:0a:01:00:05", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
  - {name: leaf3, address: 10.1.0.6, mac: "02:00:0a:01:00:06", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
  - {name: leaf4, address: 10.1.0.7, mac: "02:00:0a:01:00:07", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
  - {name: leaf5, address: 10.1.0.8, mac: "02:00:0a:01:00:08", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
  - {name: leaf6, address: 10.1.0.9, mac: "02:00:0a:01:00:09", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, spine3]}
