# Copy this folder, put a node key in it as swarm.key, fill in the image and the origins, and run: kubectl apply -k FOLDER
# docs/kubernetes.md has the rest.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: swarmboot
resources: [swarmboot.yaml]

images:
  - name: swarmboot
    newName: localhost/swarmboot
    newTag: "0.7.0"

configMapGenerator:
  # Any flag of `swarmboot node` can be given here as its variable, except --memory, which is the pod's request in swarmboot.yaml.
  - name: node
    literals:
      - SWARMBOOT_ORIGINS=origin1:7400,origin2:7400
  - name: driver
    literals: []
    # To limit namespaces to prefixes, replace the line above with:
    # literals: ["SWARMBOOT_CSI_ALLOW=team-a=a-,team-b=b-,*=base-"]

secretGenerator:
  - name: key
    files: [swarm.key]
