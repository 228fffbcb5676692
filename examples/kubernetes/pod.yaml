# A guest on a fresh disk, in a pod that the restricted policy admits. Give it a container image that has QEMU.
apiVersion: v1
kind: Pod
metadata: {name: job}
spec:
  restartPolicy: Never
  securityContext: {runAsUser: 1000, runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
  containers:
    - name: guest
      image: localhost/qemu
      imagePullPolicy: IfNotPresent # so that an image which was imported on the host works without a tag
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      command:
        - qemu-system-x86_64
        - -m
        - 2G
        - -nographic
        - -drive
        - if=virtio,werror=report,rerror=report,format=raw,discard=unmap,file.driver=nbd,file.server.type=unix,file.server.path=/disk/sockets/disk.sock,file.open-timeout=20,file.reconnect-delay=600
      volumeMounts:
        - {name: disk, mountPath: /disk}
  volumes:
    - name: disk
      csi:
        driver: swarmboot
        volumeAttributes: {image: rc1}
