# In each of three zones, one node with every role and one edge for the clients. docs/containers.md
# has the steps, which make the secrets and the config map. This needs Kubernetes 1.28 or later.
#
# Nothing here founds the cluster, and nothing should: a job that ran "tenure init" would replace a
# cluster whose volumes had gone missing with an empty one.

# Gives each pod a stable name. The nodes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: tenure-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tenure}
  ports:
    - {name: links, port: 7500}
    - {name: https, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: tenure-edges
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tenure-edge}
  ports:
    - {name: links, port: 7500}
    - {name: https, port: 7400}
---
# For clients. It selects the edges, because one stuck shard makes all of the other pods unready.
apiVersion: v1
kind: Service
metadata:
  name: tenure
spec:
  selector: {app.kubernetes.io/name: tenure-edge}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tenure
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tenure}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tenure
spec:
  serviceName: tenure-nodes
  replicas: 3
  # No node is ready until all three have met, so they cannot be started in order.
  podManagementPolicy: Parallel
  # A rolling update would stop a pod while another is down. Run deploy/kubernetes-roll-out instead.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: tenure}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tenure}
    spec:
      # Tenure takes each pod for a region. Its promises rest on their not failing together.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tenure}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: tenure-app:1
          args:
            - node
            - --id=$(POD)
            - --region=r$(INDEX)
            - --advertise=$(POD).tenure-nodes:7500
            - --seeds=tenure-0.tenure-nodes:7500,tenure-1.tenure-nodes:7500,tenure-2.tenure-nodes:7500
            - --cluster-id=$(CLUSTER_ID)
            - --listen=0.0.0.0:7500
            - --http=0.0.0.0:7400
            - --data=/var/lib/tenure/node
            - --app=/opt/app.jar
            - --tls-dir=/etc/tenure/tls/$(POD)
            - --https-dir=/etc/tenure/tls/$(POD)
            - --admin-token-file=/etc/tenure/tokens/admin.token
            - --jwt-secret-file=/etc/tenure/tokens/jwt.secret
            - --log-format=json
            # Without a limit on CPU, the JVM would count all of the machine's cores.
            - --cores=2
            # A Service takes a few seconds to stop sending connections to a pod that is ending.
            - --stop-notice=5s
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: CLUSTER_ID
              valueFrom:
                configMapKeyRef: {name: tenure-cluster, key: id}
            # RocksDB and the sockets need the other half of the memory.
            - name: JDK_JAVA_OPTIONS
              value: -XX:MaxRAMPercentage=50
          ports:
            - {name: https, containerPort: 7400}
            - {name: links, containerPort: 7500}
          # There is no limit on CPU, because a node that is throttled looks dead to its peers.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          # It passes only once the node's replicas could take the lead, which paces an update.
          # There is no liveness probe: a node that is confused exits, and a needless restart while
          # another zone is away could stop the cluster.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tenure}
            - {name: tls, mountPath: /etc/tenure/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/tenure/tokens, readOnly: true}
            # The JVM unpacks native libraries here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tmp
          emptyDir: {}
        - name: tokens
          secret: {secretName: tenure-tokens, defaultMode: 288} # 0440
        - name: tls
          secret:
            secretName: tenure-tls
            defaultMode: 288 # 0440
            # The secret has a ca.crl only once a certificate has been revoked.
            optional: true
            items:
              - {key: ca.crt, path: tenure-0/ca.crt}
              - {key: ca.crl, path: tenure-0/ca.crl}
              - {key: tenure-0.crt, path: tenure-0/tls.crt}
              - {key: tenure-0.key, path: tenure-0/tls.key}
              - {key: ca.crt, path: tenure-1/ca.crt}
              - {key: ca.crl, path: tenure-1/ca.crl}
              - {key: tenure-1.crt, path: tenure-1/tls.crt}
              - {key: tenure-1.key, path: tenure-1/tls.key}
              - {key: ca.crt, path: tenure-2/ca.crt}
              - {key: ca.crl, path: tenure-2/ca.crl}
              - {key: tenure-2.crt, path: tenure-2/tls.crt}
              - {key: tenure-2.key, path: tenure-2/tls.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tenure-edge
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tenure-edge}
---
# The comments on the first set hold for this one too.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tenure-edge
spec:
  serviceName: tenure-edges
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: tenure-edge}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tenure-edge}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tenure-edge}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: tenure-app:1
          args:
            - node
            - --id=$(POD)
            - --region=r$(INDEX)
            - --advertise=$(POD).tenure-edges:7500
            - --seeds=tenure-0.tenure-nodes:7500,tenure-1.tenure-nodes:7500,tenure-2.tenure-nodes:7500
            - --cluster-id=$(CLUSTER_ID)
            - --listen=0.0.0.0:7500
            - --http=0.0.0.0:7400
            - --data=/var/lib/tenure/node
            - --roles=edge
            - --tls-dir=/etc/tenure/tls/$(POD)
            - --https-dir=/etc/tenure/tls/$(POD)
            - --admin-token-file=/etc/tenure/tokens/admin.token
            - --jwt-secret-file=/etc/tenure/tokens/jwt.secret
            - --log-format=json
            - --cores=1
            - --stop-notice=5s
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: CLUSTER_ID
              valueFrom:
                configMapKeyRef: {name: tenure-cluster, key: id}
            - name: JDK_JAVA_OPTIONS
              value: -XX:MaxRAMPercentage=50
          ports:
            - {name: https, containerPort: 7400}
            - {name: links, containerPort: 7500}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe:
            httpGet: {path: /readyz/edge, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tenure}
            - {name: tls, mountPath: /etc/tenure/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/tenure/tokens, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        # An edge keeps only a copy of the map.
        - name: data
          emptyDir: {}
        - name: tmp
          emptyDir: {}
        - name: tokens
          secret: {secretName: tenure-tokens, defaultMode: 288} # 0440
        - name: tls
          secret:
            secretName: tenure-edge-tls
            defaultMode: 288 # 0440
            optional: true
            items:
              - {key: ca.crt, path: tenure-edge-0/ca.crt}
              - {key: ca.crl, path: tenure-edge-0/ca.crl}
              - {key: tenure-edge-0.crt, path: tenure-edge-0/tls.crt}
              - {key: tenure-edge-0.key, path: tenure-edge-0/tls.key}
              - {key: ca.crt, path: tenure-edge-1/ca.crt}
              - {key: ca.crl, path: tenure-edge-1/ca.crl}
              - {key: tenure-edge-1.crt, path: tenure-edge-1/tls.crt}
              - {key: tenure-edge-1.key, path: tenure-edge-1/tls.key}
              - {key: ca.crt, path: tenure-edge-2/ca.crt}
              - {key: ca.crl, path: tenure-edge-2/ca.crl}
              - {key: tenure-edge-2.crt, path: tenure-edge-2/tls.crt}
              - {key: tenure-edge-2.key, path: tenure-edge-2/tls.key}
