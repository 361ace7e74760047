# As two-buildings.yaml, but b-tor2 has eight hosts, so that `nic_cap` allows the probes for a page in time.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  a1: [10.2.1.1]
  a2: [10.2.1.2]
  a3: [10.2.2.1]
  a4: [10.2.2.2]
  b1: [10.4.1.1]
  b2: [10.4.1.2]
  b3: [10.4.2.1]
  b4: [10.4.2.2]
  b5: [10.4.2.3]
  b6: [10.4.2.4]
  b7: [10.4.2.5]
  b8: [10.4.2.6]
  b9: [10.4.2.7]
  b10: [10.4.2.8]
switches:
  - {name: a-spine1, address: 10.1.0.1, mac: "02:00:0a:01:00:01", mirror: {erspan: 2, egress: edge}, ports: [prober-0, b-spine1, a-tor1, a-tor2]}
  - {name: a-spine2, address: 10.1.0.2, mac: "02:00:0a:01:00:02", mirror: {erspan: 2, egress: edge}, ports: [prober-0, b-spine2, a-tor1, a-tor2]}
  - {name: a-tor1, address: 10.1.0.3, mac: "02:00:0a:01:00:03", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, a1, a2]}
  - {name: a-tor2, address: 10.1.0.4, mac: "02:00:0a:01:00:04", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, a3, a4]}
  - {name: b-spine1, address: 10.1.0.5, mac: "02:00:0a:01:00:05", mirror: {erspan: 2, egress: edge}, ports: [prober-1, a-spine1, b-tor1, b-tor2]}
  - {name: b-spine2, address: 10.1.0.6, mac: "02:00:0a:01:00:06", mirror: {erspan: 2, egress: edge}, ports: [prober-1, a-spine2, b-tor1, b-tor2]}
  - {name: b-tor1, address: 10.1.0.7, mac: "02:00:0a:01:00:07", mirror: {erspan: 2, egress: edge}, ports: [b-spine1, b-spine2, b1, b2]}
  - {name: b-tor2, address: 10.1.0.8, mac: "02:00:0a:01:00:08", mirror: {erspan: 2, egress: edge}, ports: [b-spine1, b-spine2, b3, b4, b5, b6, b7, b8, b9, b10]}
