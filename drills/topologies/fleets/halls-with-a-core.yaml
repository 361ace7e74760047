# Two halls that a core joins. The probers are linked to the spines, so no host is below the core.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  a1-1: [10.2.0.1]
  a1-2: [10.2.0.2]
  a1-3: [10.2.0.3]
  a1-4: [10.2.0.4]
  a2-1: [10.2.0.5]
  a2-2: [10.2.0.6]
  a2-3: [10.2.0.7]
  a2-4: [10.2.0.8]
  b1-1: [10.2.0.9]
  b1-2: [10.2.0.10]
  b1-3: [10.2.0.11]
  b1-4: [10.2.0.12]
  b2-1: [10.2.0.13]
  b2-2: [10.2.0.14]
  b2-3: [10.2.0.15]
  b2-4: [10.2.0.16]
switches:
  - {name: core1, address: 10.1.0.1, mac: "02:00:0a:01:00:01", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, b-spine1, b-spine2]}
  - {name: core2, address: 10.1.0.2, mac: "02:00:0a:01:00:02", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, b-spine1, b-spine2]}
  - {name: a-spine1, address: 10.1.0.3, mac: "02:00:0a:01:00:03", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, a-tor1, a-tor2, core1, core2]}
  - {name: a-spine2, address: 10.1.0.4, mac: "02:00:0a:01:00:04", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, a-tor1, a-tor2, core1, core2]}
  - {name: a-tor1, address: 10.1.0.5, mac: "02:00:0a:01:00:05", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, a1-1, a1-2, a1-3, a1-4]}
  - {name: a-tor2, address: 10.1.0.6, mac: "02:00:0a:01:00:06", mirror: {erspan: 2, egress: edge}, ports: [a-spine1, a-spine2, a2-1, a2-2, a2-3, a2-4]}
  - {name: b-spine1, address: 10.1.0.7, mac: "02:00:0a:01:00:07", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, b-tor1, b-tor2, core1, core2]}
  - {name: b-spine2, address: 10.1.0.8, mac: "02:00:0a:01:00:08", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, b-tor1, b-tor2, core1, core2]}
  - {name: b-tor1, address: 10.1.0.9, mac: "02:00:0a:01:00:09", mirror: {erspan: 2, egress: edge}, ports: [b-spine1, b-spine2, b1-1, b1-2, b1-3, b1-4]}
  - {name: b-tor2, address: 10.1.0.10, mac: "02:00:0a:01:00:0a", mirror: {erspan: 2, egress: edge}, ports: [b-spine1, b-spine2, b2-1, b2-2, b2-3, b2-4]}
