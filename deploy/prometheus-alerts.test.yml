# Run with: promtool test rules deploy/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
tests:
  - name: one method fails on two hosts, and another only rejects calls
    interval: 1m
    input_series:
      - series: tenure_method_calls_total{instance="a",type="chat",method="post",code="ok"}
        values: 0+600x20
      - series: tenure_method_calls_total{instance="b",type="chat",method="post",code="object_failed"}
        values: 0+60x20
      - series: tenure_method_calls_total{instance="a",type="counter",method="add",code="rejected"}
        values: 0+600x20
      - series: tenure_method_calls_total{instance="a",type="counter",method="add",code="object_failed"}
        values: 0x20
    alert_rule_test:
      - eval_time: 15m
        alertname: TenureMethodFailing
        exp_alerts:
          - exp_labels: {severity: warning, type: chat, method: post}
            exp_annotations:
              summary: "More than 5% of the calls of chat.post throw an exception."
              description: "Read the hosts' logs, which have the stack trace."
  - name: calls time out from the tenth minute on
    interval: 1m
    input_series:
      - series: tenure_edge_answers_total{code="ok"}
        values: 0+600x30
      - series: tenure_edge_answers_total{code="timeout"}
        values: 0x10 60+60x20
    promql_expr_test:
      - eval_time: 10m
        expr: count(ALERTS)
        exp_samples: []
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="TenureCallsFailing"}', value: 1}]
