# Each server has a NIC in a front end, in each of two planes, and on each of two rails that have no spines.
# Those three fabrics have a prober each.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2, prober-2: 10.0.0.3}
hosts:
  gpu1: [10.2.0.1, 10.3.0.1, 10.4.0.1, 10.5.0.1, 10.6.0.1]
  gpu2: [10.2.0.2, 10.3.0.2, 10.4.0.2, 10.5.0.2, 10.6.0.2]
  gpu3: [10.2.0.3, 10.3.0.3, 10.4.0.3, 10.5.0.3, 10.6.0.3]
  gpu4: [10.2.0.4, 10.3.0.4, 10.4.0.4, 10.5.0.4, 10.6.0.4]
  gpu5: [10.2.0.5, 10.3.0.5, 10.4.0.5, 10.5.0.5, 10.6.0.5]
  gpu6: [10.2.0.6, 10.3.0.6, 10.4.0.6, 10.5.0.6, 10.6.0.6]
  gpu7: [10.2.0.7, 10.3.0.7, 10.4.0.7, 10.5.0.7, 10.6.0.7]
  gpu8: [10.2.0.8, 10.3.0.8, 10.4.0.8, 10.5.0.8, 10.6.0.8]
switches:
  - {name: border1, address: 10.1.0.1, mac: "02:00:0a:01:00:01", mirror: {erspan: 2, egress: edge}, ports: [prober-0, spine1, spine2]}
  - {name: border2, address: 10.1.0.2, mac: "02:00:0a:01:00:02", mirror: {erspan: 2, egress: edge}, ports: [prober-0, spine1, spine2]}
  - {name: spine1, address: 10.1.0.3, mac: "02:00:0a:01:00:03", mirror: {erspan: 2, egress: edge}, ports: [border1, border2, tor1, tor2]}
  - {name: spine2, address: 10.1.0.4, mac: "02:00:0a:01:00:04", mirror: {erspan: 2, egress: edge}, ports: [border1, border2, tor1, tor2]}
  - {name: tor1, address: 10.1.0.5, mac: "02:00:0a:01:00:05", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, gpu1, gpu2, gpu3, gpu4]}
  - {name: tor2, address: 10.1.0.6, mac: "02:00:0a:01:00:06", mirror: {erspan: 2, egress: edge}, ports: [spine1, spine2, gpu5, gpu6, gpu7, gpu8]}
  - {name: p0-spine1, address: 10.1.0.7, mac: "02:00:0a:01:00:07", mirror: {erspan: 2, egress: edge}, ports: [prober-1, p0-leaf1, p0-leaf2]}
  - {name: p0-spine2, address: 10.1.0.8, mac: "02:00:0a:01:00:08", mirror: {erspan: 2, egress: edge}, ports: [prober-1, p0-leaf1, p0-leaf2]}
  - {name: p0-leaf1, address: 10.1.0.9, mac: "02:00:0a:01:00:09", mirror: {erspan: 2, egress: edge}, ports: [p0-spine1, p0-spine2, gpu1, gpu2, gpu3, gpu4]}
  - {name: p0-leaf2, address: 10.1.0.10, mac: "02:00:0a:01:00:0a", mirror: {erspan: 2, egress: edge}, ports: [p0-spine1, p0-spine2, gpu5, gpu6, gpu7, gpu8]}
  - {name: p1-spine1, address: 10.1.0.11, mac: "02:00:0a:01:00:0b", mirror: {erspan: 2, egress: edge}, ports: [prober-1, p1-leaf1, p1-leaf2]}
  - {name: p1-spine2, address: 10.1.0.12, mac: "02:00:0a:01:00:0c", mirror: {erspan: 2, egress: edge}, ports: [prober-1, p1-leaf1, p1-leaf2]}
  - {name: p1-leaf1, address: 10.1.0.13, mac: "02:00:0a:01:00:0d", mirror: {erspan: 2, egress: edge}, ports: [p1-spine1, p1-spine2, gpu1, gpu2, gpu3, gpu4]}
  - {name: p1-leaf2, address: 10.1.0.14, mac: "02:00:0a:01:00:0e", mirror: {erspan: 2, egress: edge}, ports: [p1-spine1, p1-spine2, gpu5, gpu6, gpu7, gpu8]}
  - {name: rail0, address: 10.1.0.15, mac: "02:00:0a:01:00:0f", mirror: {erspan: 2, egress: edge}, ports: [prober-2, gpu1, gpu2, gpu3, gpu4, gpu5, gpu6, gpu7, gpu8]}
  - {name: rail1, address: 10.1.0.16, mac: "02:00:0a:01:00:10", mirror: {erspan: 2, egress: edge}, ports: [prober-2, gpu1, gpu2, gpu3, gpu4, gpu5, gpu6, gpu7, gpu8]}
