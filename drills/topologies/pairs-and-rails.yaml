# Servers bonded to pairs of ToRs under two leaves, and four rail switches straight under the spines.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  srv1-1: [10.2.1.1]
  srv1-2: [10.2.1.2]
  srv1-3: [10.2.1.3]
  srv1-4: [10.2.1.4]
  srv1-5: [10.2.1.5]
  srv1-6: [10.2.1.6]
  srv1-7: [10.2.1.7]
  srv1-8: [10.2.1.8]
  srv2-1: [10.2.2.1]
  srv2-2: [10.2.2.2]
  srv2-3: [10.2.2.3]
  srv2-4: [10.2.2.4]
  srv2-5: [10.2.2.5]
  srv2-6: [10.2.2.6]
  srv2-7: [10.2.2.7]
  srv2-8: [10.2.2.8]
  gpu1: [10.3.1.1, 10.3.2.1, 10.3.3.1, 10.3.4.1]
  gpu2: [10.3.1.2, 10.3.2.2, 10.3.3.2, 10.3.4.2]
  gpu3: [10.3.1.3, 10.3.2.3, 10.3.3.3, 10.3.4.3]
  gpu4: [10.3.1.4, 10.3.2.4, 10.3.3.4, 10.3.4.4]
switches:
- name: spine1
  address: 10.1.0.1
  mac: "02:00:0a:01:00:01"
  mirror: {erspan: 2, egress: edge}
  ports: [prober-0, prober-1, leaf1, leaf2, rail1, rail2, rail3, rail4]
- name: spine2
  address: 10.1.0.2
  mac: "02:00:0a:01:00:02"
  mirror: {erspan: 2, egress: edge}
  ports: [prober-0, prober-1, leaf1, leaf2, rail1, rail2, rail3, rail4]
- name: leaf1
  address: 10.1.0.3
  mac: "02:00:0a:01:00:03"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor1, tor2, tor3, tor4]
- name: leaf2
  address: 10.1.0.4
  mac: "02:00:0a:01:00:04"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor1, tor2, tor3, tor4]
- name: tor1
  address: 10.1.0.5
  mac: "02:00:0a:01:00:05"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1, leaf2, srv1-1, srv1-2, srv1-3, srv1-4, srv1-5, srv1-6, srv1-7, srv1-8]
- name: tor2
  address: 10.1.0.6
  mac: "02:00:0a:01:00:06"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1, leaf2, srv1-1, srv1-2, srv1-3, srv1-4, srv1-5, srv1-6, srv1-7, srv1-8]
- name: tor3
  address: 10.1.0.7
  mac: "02:00:0a:01:00:07"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1, leaf2, srv2-1, srv2-2, srv2-3, srv2-4, srv2-5, srv2-6, srv2-7, srv2-8]
- name: tor4
  address: 10.1.0.8
  mac: "02:00:0a:01:00:08"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1, leaf2, srv2-1, srv2-2, srv2-3, srv2-4, srv2-5, srv2-6, srv2-7, srv2-8]
- name: rail1
  address: 10.1.0.9
  mac: "02:00:0a:01:00:09"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, gpu1, gpu2, gpu3, gpu4]
- name: rail2
  address: 10.1.0.10
  mac: "02:00:0a:01:00:0a"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, gpu1, gpu2, gpu3, gpu4]
- name: rail3
  address: 10.1.0.11
  mac: "02:00:0a:01:00:0b"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, gpu1, gpu2, gpu3, gpu4]
- name: rail4
  address: 10.1.0.12
  mac: "02:00:0a:01:00:0c"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, gpu1, gpu2, gpu3, gpu4]
