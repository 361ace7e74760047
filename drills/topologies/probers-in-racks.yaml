# Three tiers and four pods. Each prober is an ordinary server in a rack, and they are in different pods.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  srv1-1-1: [10.2.11.1]
  srv1-1-2: [10.2.11.2]
  srv1-1-3: [10.2.11.3]
  srv1-1-4: [10.2.11.4]
  srv1-2-1: [10.2.12.1]
  srv1-2-2: [10.2.12.2]
  srv1-2-3: [10.2.12.3]
  srv1-2-4: [10.2.12.4]
  srv2-1-1: [10.2.21.1]
  srv2-1-2: [10.2.21.2]
  srv2-1-3: [10.2.21.3]
  srv2-1-4: [10.2.21.4]
  srv2-2-1: [10.2.22.1]
  srv2-2-2: [10.2.22.2]
  srv2-2-3: [10.2.22.3]
  srv2-2-4: [10.2.22.4]
  srv3-1-1: [10.2.31.1]
  srv3-1-2: [10.2.31.2]
  srv3-1-3: [10.2.31.3]
  srv3-1-4: [10.2.31.4]
  srv3-2-1: [10.2.32.1]
  srv3-2-2: [10.2.32.2]
  srv3-2-3: [10.2.32.3]
  srv3-2-4: [10.2.32.4]
  srv4-1-1: [10.2.41.1]
  srv4-1-2: [10.2.41.2]
  srv4-1-3: [10.2.41.3]
  srv4-1-4: [10.2.41.4]
  srv4-2-1: [10.2.42.1]
  srv4-2-2: [10.2.42.2]
  srv4-2-3: [10.2.42.3]
  srv4-2-4: [10.2.42.4]
switches:
- name: spine1
  address: 10.1.0.1
  mac: "02:00:0a:01:00:01"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-1, leaf2-1, leaf3-1, leaf4-1]
- name: spine2
  address: 10.1.0.2
  mac: "02:00:0a:01:00:02"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-1, leaf2-1, leaf3-1, leaf4-1]
- name: spine3
  address: 10.1.0.3
  mac: "02:00:0a:01:00:03"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-2, leaf2-2, leaf3-2, leaf4-2]
- name: spine4
  address: 10.1.0.4
  mac: "02:00:0a:01:00:04"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-2, leaf2-2, leaf3-2, leaf4-2]
- name: leaf1-1
  address: 10.1.0.5
  mac: "02:00:0a:01:00:05"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor1-1, tor1-2]
- name: leaf1-2
  address: 10.1.0.6
  mac: "02:00:0a:01:00:06"
  mirror: {erspan: 2, egress: edge}
  ports: [spine3, spine4, tor1-1, tor1-2]
- name: tor1-1
  address: 10.1.0.7
  mac: "02:00:0a:01:00:07"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-1, leaf1-2, srv1-1-1, srv1-1-2, srv1-1-3, srv1-1-4, prober-0]
- name: tor1-2
  address: 10.1.0.8
  mac: "02:00:0a:01:00:08"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf1-1, leaf1-2, srv1-2-1, srv1-2-2, srv1-2-3, srv1-2-4]
- name: leaf2-1
  address: 10.1.0.9
  mac: "02:00:0a:01:00:09"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor2-1, tor2-2]
- name: leaf2-2
  address: 10.1.0.10
  mac: "02:00:0a:01:00:0a"
  mirror: {erspan: 2, egress: edge}
  ports: [spine3, spine4, tor2-1, tor2-2]
- name: tor2-1
  address: 10.1.0.11
  mac: "02:00:0a:01:00:0b"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf2-1, leaf2-2, srv2-1-1, srv2-1-2, srv2-1-3, srv2-1-4, prober-1]
- name: tor2-2
  address: 10.1.0.12
  mac: "02:00:0a:01:00:0c"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf2-1, leaf2-2, srv2-2-1, srv2-2-2, srv2-2-3, srv2-2-4]
- name: leaf3-1
  address: 10.1.0.13
  mac: "02:00:0a:01:00:0d"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor3-1, tor3-2]
- name: leaf3-2
  address: 10.1.0.14
  mac: "02:00:0a:01:00:0e"
  mirror: {erspan: 2, egress: edge}
  ports: [spine3, spine4, tor3-1, tor3-2]
- name: tor3-1
  address: 10.1.0.15
  mac: "02:00:0a:01:00:0f"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf3-1, leaf3-2, srv3-1-1, srv3-1-2, srv3-1-3, srv3-1-4]
- name: tor3-2
  address: 10.1.0.16
  mac: "02:00:0a:01:00:10"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf3-1, leaf3-2, srv3-2-1, srv3-2-2, srv3-2-3, srv3-2-4]
- name: leaf4-1
  address: 10.1.0.17
  mac: "02:00:0a:01:00:11"
  mirror: {erspan: 2, egress: edge}
  ports: [spine1, spine2, tor4-1, tor4-2]
- name: leaf4-2
  address: 10.1.0.18
  mac: "02:00:0a:01:00:12"
  mirror: {erspan: 2, egress: edge}
  ports: [spine3, spine4, tor4-1, tor4-2]
- name: tor4-1
  address: 10.1.0.19
  mac: "02:00:0a:01:00:13"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf4-1, leaf4-2, srv4-1-1, srv4-1-2, srv4-1-3, srv4-1-4]
- name: tor4-2
  address: 10.1.0.20
  mac: "02:00:0a:01:00:14"
  mirror: {erspan: 2, egress: edge}
  ports: [leaf4-1, leaf4-2, srv4-2-1, srv4-2-2, srv4-2-3, srv4-2-4]
