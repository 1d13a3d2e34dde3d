# Three nodes with TLS, each on a machine of its own. Push the image where the cluster can pull it,
# and put its name below and in init.yaml. Then:
#
#   tessel certs certs
#   for role in node operator worker; do kubectl create secret generic tessel-$role --from-file certs/$role; done
#   kubectl apply -f tessel.yaml
#   kubectl create -f init.yaml      # once
#
# A change to the pods, such as a new image, takes effect only when you run ./restart.sh.
#
# A program mounts the secret tessel-worker, names it in $TESSEL_TLS, and connects to
# tessel-0.tessel:7400,tessel-1.tessel:7400,tessel-2.tessel:7400. docs/operating.md says how to grow.
# Give its pod the volume `zero` and $TESSEL_MACHINE_ID as below, so that a node on its machine can tell
# when it has died. Where a policy forbids `hostPath`, leave both out of every pod, and use `tessel gone`.

apiVersion: v1
kind: Service
metadata:
  name: tessel
  labels: { app.kubernetes.io/name: tessel }
spec:
  clusterIP: None
  # A node becomes ready only after it has heard from the others, so it needs their names before that.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tessel }
  ports:
    - { name: tessel, port: 7400 }
    - { name: http, port: 7480 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tessel
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tessel }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessel
spec:
  serviceName: tessel
  replicas: 3
  # The nodes must start together. Under that policy, a rolling update would stop a node while another is down.
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: tessel }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tessel }
    spec:
      automountServiceAccountToken: false
      # A service called `tessel` would otherwise add variables that begin with TESSEL_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: tessel }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: tessel }
      containers:
        - name: tessel
          image: tessel
          args: [node]
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: TESSEL_MACHINE_ID
              valueFrom:
                fieldRef: { fieldPath: spec.nodeName }
            # A node that believes it has eight cores or more spends CPU to save time.
            - name: TESSEL_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
            - { name: TESSEL_ADVERTISE, value: "$(POD).tessel:7400" }
            - { name: TESSEL_PEERS, value: "tessel-0.tessel:7400,tessel-1.tessel:7400,tessel-2.tessel:7400" }
            - { name: TESSEL_TLS, value: /etc/tessel/tls }
            - { name: TESSEL_LOG_FORMAT, value: json }
          ports:
            - { name: tessel, containerPort: 7400 }
            - { name: http, containerPort: 7480 }
          # These run a command, because the kubelet cannot show the certificate that HTTP needs.
          livenessProbe:
            exec: { command: [tessel, health] }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            exec: { command: [tessel, health, --ready] }
            periodSeconds: 5
            timeoutSeconds: 5
          # There is no limit on CPU, since to a throttled node's peers it seems to pause.
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tessel }
            - { name: tls, mountPath: /etc/tessel/tls, readOnly: true }
            - { name: zero, mountPath: /dev/zero }
      volumes:
        - name: zero
          hostPath: { path: /dev/zero, type: CharDevice }
        - name: tls
          secret: { secretName: tessel-node, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
