# Three levels. Each link between switches is a bundle of two.
probers: {prober-0: 10.0.0.1, prober-1: 10.0.0.2}
hosts:
  srv00-0: [10.2.0.1]
  srv00-1: [10.2.0.2]
  srv00-2: [10.2.0.3]
  srv00-3: [10.2.0.4]
  srv00-4: [10.2.0.5]
  srv00-5: [10.2.0.6]
  srv00-6: [10.2.0.7]
  srv00-7: [10.2.0.8]
  srv01-0: [10.2.0.9]
  srv01-1: [10.2.0.10]
  srv01-2: [10.2.0.11]
  srv01-3: [10.2.0.12]
  srv01-4: [10.2.0.13]
  srv01-5: [10.2.0.14]
  srv01-6: [10.2.0.15]
  srv01-7: [10.2.0.16]
  srv10-0: [10.2.0.17]
  srv10-1: [10.2.0.18]
  srv10-2: [10.2.0.19]
  srv10-3: [10.2.0.20]
  srv10-4: [10.2.0.21]
  srv10-5: [10.2.0.22]
  srv10-6: [10.2.0.23]
  srv10-7: [10.2.0.24]
  srv11-0: [10.2.0.25]
  srv11-1: [10.2.0.26]
  srv11-2: [10.2.0.27]
  srv11-3: [10.2.0.28]
  srv11-4: [10.2.0.29]
  srv11-5: [10.2.0.30]
  srv11-6: [10.2.0.31]
  srv11-7: [10.2.0.32]
switches:
- name: spine0
  address: 10.1.0.1
  mac: 02:00:0a:01:00:01
  ports: [prober-0, prober-1, leaf00, leaf00, leaf01, leaf01, leaf10, leaf10, leaf11, leaf11]
  mirror: {erspan: 3, egress: edge}
- name: spine1
  address: 10.1.0.2
  mac: 02:00:0a:01:00:02
  ports: [prober-0, prober-1, leaf00, leaf00, leaf01, leaf01, leaf10, leaf10, leaf11, leaf11]
  mirror: {erspan: 3, egress: edge}
- name: leaf00
  address: 10.1.0.3
  mac: 02:00:0a:01:00:03
  ports: [spine0, spine1, spine0, spine1, tor00, tor00, tor01, tor01]
  mirror: {erspan: 3, egress: edge}
  pod: pod0
- name: leaf01
  address: 10.1.0.4
  mac: 02:00:0a:01:00:04
  ports: [spine0, spine1, spine0, spine1, tor00, tor00, tor01, tor01]
  mirror: {erspan: 3, egress: edge}
  pod: pod0
- name: leaf10
  address: 10.1.0.5
  mac: 02:00:0a:01:00:05
  ports: [spine0, spine1, spine0, spine1, tor10, tor10, tor11, tor11]
  mirror: {erspan: 3, egress: edge}
  pod: pod1
- name: leaf11
  address: 10.1.0.6
  mac: 02:00:0a:01:00:06
  ports: [spine0, spine1, spine0, spine1, tor10, tor10, tor11, tor11]
  mirror: {erspan: 3, egress: edge}
  pod: pod1
- name: tor00
  address: 10.1.0.7
  mac: 02:00:0a:01:00:07
  ports: [leaf00, leaf01, leaf00, leaf01, srv00-0, srv00-1, srv00-2, srv00-3, srv00-4, srv00-5, srv00-6, srv00-7]
  mirror: {erspan: 3, egress: edge}
  pod: pod0
- name: tor01
  address: 10.1.0.8
  mac: 02:00:0a:01:00:08
  ports: [leaf00, leaf01, leaf00, leaf01, srv01-0, srv01-1, srv01-2, srv01-3, srv01-4, srv01-5, srv01-6, srv01-7]
  mirror: {erspan: 3, egress: edge}
  pod: pod0
- name: tor10
  address: 10.1.0.9
  mac: 02:00:0a:01:00:09
  ports: [leaf10, leaf11, leaf10, leaf11, srv10-0, srv10-1, srv10-2, srv10-3, srv10-4, srv10-5, srv10-6, srv10-7]
  mirror: {erspan: 3, egress: edge}
  pod: pod1
- name: tor11
  address: 10.1.0.10
  mac: 02:00:0a:01:00:0a
  ports: [leaf10, leaf11, leaf10, leaf11, srv11-0, srv11-1, srv11-2, srv11-3, srv11-4, srv11-5, srv11-6, srv11-7]
  mirror: {erspan: 3, egress: edge}
  pod: pod1
