# Every recommended rule, with its warnings as errors. The licence of an application is its author's affair.
extends: [recommended-strict]
rules:
  info-license: off
apis:
  server:
    root: ../../../docs/openapi.yaml
    rules:
      operation-operationId: off
      operation-4xx-response: off
