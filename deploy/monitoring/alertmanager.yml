# A complete Alertmanager configuration. To add hopsight to your own, copy the routes and the receivers.
route:
  receiver: network-on-call
  group_by: [alertname] # for the health rules that Prometheus evaluates
  routes:
    - matchers: [source="hopsight", alertname="SwitchFault"]
      receiver: network-on-call
      # Each alert, and each growth of one, is a new incident, though the last was acknowledged.
      group_by: [alertname, switch, alert_seq, page]
      group_wait: 0s # the default would hold a page back for 30 s
      group_interval: 1s # or a switch that fails again soon after it was clean would wait this long
      repeat_interval: 4h
      routes:
        # Quiet loss and congestion. If one becomes critical, it is resolved here and pages above.
        - matchers: [severity="warning"]
          receiver: network-tickets
        # Pages also have `pod`, `tier`, `scope` and the servers' `team`. To make one server's cable a ticket:
        # - matchers: [scope="host_port"]
        #   receiver: network-tickets
    # Trouble that is no switch alert, such as a server's bad cable or a shut link. It has those four labels too.
    - matchers: [source="hopsight", alertname="HopsightNotice"]
      receiver: network-tickets
      group_by: [alertname, kind, switch, host]
      group_wait: 1m # most notices of busy servers are over by then
    # From hopsight itself, and 30 s later from Prometheus too: one group, so one incident.
    - matchers: [alertname="HopsightBlind"]
      group_wait: 0s
      group_interval: 1s
    # The ledger has lost writes. After a restore, which the operator knows of, it is only a warning.
    - matchers: [alertname="HopsightLostWrites", severity="warning"]
      receiver: network-tickets
    - matchers: [alertname="HopsightLostWrites"]
      group_wait: 0s
      group_interval: 1s
    # An operator has paused all probing.
    - matchers: [alertname="HopsightPaused"]
      receiver: network-tickets
    # Fires for as long as hopsight is watching. Send it to a service that pages when it stops.
    - matchers: [source="hopsight", alertname="HopsightHeartbeat"]
      receiver: dead-mans-switch
      group_wait: 0s
      group_interval: 30s
      repeat_interval: 30s

receivers:
  - name: network-on-call
    webhook_configs:
      - url: http://pager.example/network
  - name: network-tickets
    webhook_configs:
      - url: http://pager.example/tickets
  - name: dead-mans-switch
    webhook_configs:
      - url: http://pager.example/heartbeat
        send_resolved: false
