# Sends the alerts by mail. As it stands that goes to root on this machine: put in your own address and mail server.
global:
  smtp_from: commons@localhost
  smtp_smarthost: 127.0.0.1:25
  # For a server elsewhere, take this line out, and add smtp_auth_username and smtp_auth_password_file.
  smtp_require_tls: false
receivers:
  - name: operator
    email_configs:
      - to: root@localhost
        send_resolved: true
route:
  receiver: operator
  # Many proposals or slow seats make one mail.
  group_by: [alertname]
  # Well within the three days in which you can object to a proxy's vote.
  repeat_interval: 1d
  routes:
    - matchers: ['severity = "page"']
      repeat_interval: 4h
