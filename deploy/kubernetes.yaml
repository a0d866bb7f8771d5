# A cluster of servers. docs/operating/kubernetes.md says what it needs, and how to size and restart it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: meridian
data:
  MERIDIAN_DIRECTORY: etcd://etcd:2379/reach
  # The address of the Service meridian-clients, as clients know it.
  MERIDIAN_CLIENT_URL: wss://play.example.com:7400
---
# Gives each server a name that outlives its pod. Servers must reach each other to become ready.
apiVersion: v1
kind: Service
metadata:
  name: meridian
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: meridian }
  ports:
    - { name: peers, port: 6400 }
    - { name: admin, port: 8400 }
---
apiVersion: v1
kind: Service
metadata:
  name: meridian-clients
spec:
  type: LoadBalancer
  # Otherwise players also pass through nodes that run no server, and are dropped when one of those fails.
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: meridian }
  ports:
    - { name: clients, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: meridian
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: meridian }
---
# The budget guards only evictions. This guards scaling, which would end all the spare pods at once.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: meridian-scaling
spec:
  matchConstraints:
    resourceRules:
      - { apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [statefulsets, statefulsets/scale] }
  matchConditions:
    # A scale has no labels, and gives its selector as text.
    - name: servers
      expression: >-
        request.kind.kind == 'Scale'
        ? 'app.kubernetes.io/name=meridian' in oldObject.status.?selector.orValue('').split(',')
        : object.spec.template.metadata.?labels[?'app.kubernetes.io/name'].orValue('') == 'meridian'
  variables:
    - { name: wanted, expression: "object.?spec.?replicas.orValue(0)" }
  validations:
    - expression: >-
        variables.wanted == 0 || variables.wanted >= oldObject.?spec.?replicas.orValue(0)
        || variables.wanted + 1 >= oldObject.spec.replicas && variables.wanted + 1 >= oldObject.status.replicas
      message: Regions stop if two servers go at once. Drain the last pod, scale down by one, and wait until it has gone. To stop all, scale to 0.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: meridian-scaling
spec:
  policyName: meridian-scaling
  validationActions: [Deny]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: meridian
# It names no number of replicas, so that applying it never undoes a scaling.
spec:
  serviceName: meridian
  # No server becomes ready by itself.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would end a pod while another is away. Use deploy/roll.
  updateStrategy: { type: OnDelete }
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Retain, whenScaled: Retain }
  selector:
    matchLabels: { app.kubernetes.io/name: meridian }
  template:
    metadata:
      labels: { app.kubernetes.io/name: meridian }
    spec:
      # SIGTERM starts a hand-over, which gives up after 35 s.
      terminationGracePeriodSeconds: 45
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Each pod counts as a failure domain, so no two may share a machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: meridian }
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: server
          image: registry.example.com/meridian:0.3.0
          args:
            - serve
            - --peers=0.0.0.0:6400
            - --clients=0.0.0.0:7400
            - --admin=0.0.0.0:8400
            - --token-key=/etc/meridian/keys/token.key
            - --tls-cert=/etc/meridian/tls/tls.crt
            - --tls-key=/etc/meridian/tls/tls.key
          envFrom:
            - configMapRef: { name: meridian }
          env:
            - { name: MERIDIAN_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: MERIDIAN_DOMAIN, value: $(MERIDIAN_NAME) }
            - { name: MERIDIAN_HOST, value: $(MERIDIAN_NAME).meridian }
            - { name: MERIDIAN_DATA, value: /data/server }
            - { name: MERIDIAN_SECRET_FILE, value: /etc/meridian/keys/secret }
            - { name: MERIDIAN_ETCD_AUTHORITY, value: /etc/meridian/etcd/authority.pem }
            - { name: MERIDIAN_ETCD_IDENTITY, value: /etc/meridian/etcd/client.pem }
            - { name: MERIDIAN_LOG_FORMAT, value: json }
            # A rollback that reads a pipe saves its plan here.
            - { name: XDG_STATE_HOME, value: /data/state }
          ports:
            - { name: peers, containerPort: 6400 }
            - { name: clients, containerPort: 7400 }
            - { name: admin, containerPort: 8400 }
          # It passes while a server reads its log or waits for its world, so no startup probe is needed.
          livenessProbe:
            httpGet: { path: /health, port: admin }
            periodSeconds: 10
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /ready, port: admin }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          # A limit on CPU would stall the server for tens of milliseconds at a time.
          resources:
            requests: { cpu: "4", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # With a subPath, a renewed certificate would not show.
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: scratch, mountPath: /tmp }
            - { name: keys, mountPath: /etc/meridian/keys, readOnly: true }
            - { name: tls, mountPath: /etc/meridian/tls, readOnly: true }
            - { name: etcd, mountPath: /etc/meridian/etcd, readOnly: true }
      volumes:
        # Exports and imports sort large worlds here.
        - { name: scratch, emptyDir: {} }
        - { name: keys, secret: { secretName: meridian-keys } }
        - { name: tls, secret: { secretName: meridian-tls } }
        - { name: etcd, secret: { secretName: meridian-etcd } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
