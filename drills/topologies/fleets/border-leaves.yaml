# The building's ways out are exit1 and exit2. The routers beyond them are not listed.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  srv1-1: [10.2.0.1]
  srv1-2: [10.2.0.2]
  srv1-3: [10.2.0.3]
  srv1-4: [10.2.0.4]
  srv2-1: [10.2.0.5]
  srv2-2: [10.2.0.6]
  srv2-3: [10.2.0.7]
  srv2-4: [10.2.0.8]
  srv3-1: [10.2.0.9]
  srv3-2: [10.2.0.10]
  srv3-3: [10.2.0.11]
  srv3-4: [10.2.0.12]
switches:
  - {name: spine1, address: 10.1.0.1, mac: "02:00:0a:01:00:01", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, tor1, tor2, tor3, exit1, exit2]}
  - {name: spine2, address: 10.1.0.2, mac: "02:00:0a:01:00:02", mirror: {erspan: 2, egress: edge}, ports: [prober-0, prober-1, tor1, tor2, tor3, exit1, exit2]}
  - {name: tor1, address: 10.1.0.3, mac: "02:00:0a:01:00:03", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, srv1-1, srv1-2, srv1-3, srv1-4]}
  - {name: tor2, address: 10.1.0.4, mac: "02:00:0a:01:00:04", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, srv2-1, srv2-2, srv2-3, srv2-4]}
  - {name: tor3, address: 10.1.0.5, mac: "02:00:0a:01:00:05", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, srv3-1, srv3-2, srv3-3, srv3-4]}
  - {name: exit1, address: 10.1.0.6, mac: "02:00:0a:01:00:06", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2]}
  - {name: exit2, address: 10.1.0.7, mac: "02:00:0a:01:00:07", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2]}
