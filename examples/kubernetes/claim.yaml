# An image as a read-only claim with disk.img, which any number of pods in one namespace can use at once.
apiVersion: v1
kind: PersistentVolume
metadata: {name: rc1}
spec:
  accessModes: [ReadOnlyMany]
  capacity: {storage: 1Ti} # Kubernetes needs a number, and the driver ignores it
  storageClassName: ""
  csi:
    driver: swarmboot
    volumeHandle: rc1
    readOnly: true
    volumeAttributes: {image: rc1}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: rc1}
spec:
  accessModes: [ReadOnlyMany]
  resources:
    requests: {storage: 1Ti}
  storageClassName: ""
  volumeName: rc1
