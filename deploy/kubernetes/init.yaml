# Founds the cluster. Run it once, by hand: a cluster that has lost its disks must not become a new one.

apiVersion: batch/v1
kind: Job
metadata:
  name: tessel-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: tessel
          args: [init, --timeout, "600", "tessel-0.tessel:7400,tessel-1.tessel:7400,tessel-2.tessel:7400"]
          env:
            - { name: TESSEL_TLS, value: /etc/tessel/tls }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: tls, mountPath: /etc/tessel/tls, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: tessel-operator, defaultMode: 288 } # 0440
