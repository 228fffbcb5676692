apiVersion: v1
kind: Namespace
metadata:
  name: swarmboot
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: swarmboot}
spec:
  attachRequired: false
  # The driver refuses every volume without this, since it would not know the pod's namespace.
  podInfoOnMount: true
  volumeLifecycleModes: [Ephemeral, Persistent]
  fsGroupPolicy: None
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: node}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: node}
  # Reads keep their deadline while a tenth of the hosts are away.
  updateStrategy:
    rollingUpdate: {maxUnavailable: 5%}
  template:
    metadata:
      labels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: node}
    spec:
      # The node serves only processes that it can see.
      hostPID: true
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: node
          image: swarmboot
          command: [swarmboot, node]
          envFrom: [configMapRef: {name: node}]
          # The node's budget is its request, so it takes only the memory that the scheduler has left for it.
          env: [{name: SWARMBOOT_MEMORY, valueFrom: {resourceFieldRef: {resource: requests.memory}}}]
          securityContext: {privileged: true}
          # A read waits for the node on every host that it passes, so the node needs a weight against the guests, and no limit.
          resources:
            requests: {cpu: "1", memory: 2Gi}
          readinessProbe:
            exec: {command: [swarmboot, status]}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/swarmboot/node}
            - {name: shm, mountPath: /dev/shm}
            - {name: key, mountPath: /etc/swarmboot, readOnly: true}
      volumes:
        - {name: data, hostPath: {path: /var/lib/swarmboot/node, type: DirectoryOrCreate}}
        - {name: shm, hostPath: {path: /dev/shm, type: Directory}}
        - {name: key, secret: {secretName: key, defaultMode: 256}} # 0400
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: driver}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: driver}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 25%}
  template:
    metadata:
      labels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: driver}
    spec:
      hostPID: true
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: driver
          image: swarmboot
          command: [swarmboot-csi, driver, --node-name=$(NODE_NAME)]
          env: [{name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          envFrom: [configMapRef: {name: driver}]
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 50m, memory: 64Mi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/swarmboot/node}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}
      volumes:
        - {name: data, hostPath: {path: /var/lib/swarmboot/node, type: DirectoryOrCreate}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
---
# A shared file dies once no process on its host holds it. An upgrade may restart the node and the driver together, and never restarts this pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: holder}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: holder}
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {app.kubernetes.io/name: swarmboot, app.kubernetes.io/component: holder}
    spec:
      hostPID: true
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: holder
          image: swarmboot
          command: [swarmboot-csi, hold]
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/swarmboot/node}
            - {name: plugin, mountPath: /var/lib/kubelet/plugins/swarmboot, mountPropagation: Bidirectional}
      volumes:
        - {name: data, hostPath: {path: /var/lib/swarmboot/node, type: DirectoryOrCreate}}
        - {name: plugin, hostPath: {path: /var/lib/kubelet/plugins/swarmboot, type: DirectoryOrCreate}}
