#!/usr/bin/env bash
# A cluster of one host, for a script that is the first process of new PID, mount, network, IPC and UTS namespaces, and has made its
# mounts private. It changes nothing on the machine, and all of it ends with that process.

address=192.168.201.1 work=/run/work

fail() { echo "FAIL: $*" >&2 && exit 1; }

# wait_for WHAT COMMAND... repeats a command until it succeeds.
wait_for() {
	local end=$((SECONDS + 180))
	until "${@:2}" >"$work/last.out" 2>&1; do
		((SECONDS < end)) || fail "waited in vain until $1: $(tail -n 5 "$work/last.out")"
		sleep 0.1
	done
}

# daemon NAME COMMAND... runs a command in the background, with a log.
daemon() { "${@:2}" </dev/null >>"$work/logs/$1.log" 2>&1 & }

# isolate gives the cluster its own copy of everything that a kubelet or a container's runtime writes to.
isolate() {
	[ $$ = 1 ] || fail "this is not the first process of a PID namespace"
	local folder setting
	for folder in /run /var/lib /var/log /dev/shm; do mount -t tmpfs cluster $folder; done
	mkdir -p $work/{logs,settings,cni,tmp} /var/lib/kubelet
	export TMPDIR=$work/tmp KUBECONFIG=$work/kubeconfig KUBECACHEDIR=$work/kubecache
	unset {HTTP,HTTPS,ALL}_PROXY {http,https,all}_proxy
	# The containers get no cgroups, and the machine's cannot be changed.
	findmnt -Rlno TARGET /sys/fs/cgroup | xargs -n 1 mount -o remount,bind,ro
	# The kubelet checks these settings of the kernel, and is shown copies that have the values which it wants.
	for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
		echo "${setting#*=}" >"$work/settings/${setting//\//.}"
		mount --bind "$work/settings/${setting//\//.}" "/proc/sys/${setting%=*}"
	done
	mount --make-rshared /
	hostname host1
	ip link set lo up
	ip link add lan type bridge
	ip address add $address/24 dev lan
	ip link set lan up
}

start_control_plane() {
	openssl genrsa -out $work/accounts.key 2048 2>/dev/null
	local token
	token=$(openssl rand -hex 16)
	echo "$token,admin,admin,system:masters" >$work/tokens.csv
	daemon etcd etcd --data-dir $work/etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379
	daemon apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir $work/certs --advertise-address $address \
		--token-auth-file $work/tokens.csv --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 192.168.203.0/24 \
		--service-account-issuer cluster --service-account-key-file $work/accounts.key --service-account-signing-key-file $work/accounts.key \
		--kubelet-preferred-address-types InternalIP --watch-cache=false # which would need a newer etcd
	cat >"$KUBECONFIG" <<-END
		apiVersion: v1
		kind: Config
		current-context: test
		clusters: [{name: test, cluster: {server: "https://$address:6443", certificate-authority: $work/certs/apiserver.crt}}]
		users: [{name: admin, user: {token: "$token"}}]
		contexts: [{name: test, context: {cluster: test, user: admin}}]
	END
	wait_for "the API server is ready" kubectl get --raw /readyz
	daemon controllers kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --flex-volume-plugin-dir $work/flex
	daemon scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
}

# start_runtime PLUGINS IMAGE starts containerd, with that image for the pods' sandboxes.
start_runtime() {
	printf '#!/bin/sh\nexec %s --rootless=true "$@"\n' "$(command -v runc)" | install /dev/stdin $work/runc # so that it does without cgroups
	echo '{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "pods", "ipam": {"type": "host-local", "subnet": "192.168.202.0/24"}}]}' >$work/cni/pods.conflist
	cat >$work/containerd.toml <<-END
		version = 2
		[plugins."io.containerd.internal.v1.opt"]
		path = "$work/opt"
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "$2"
		disable_cgroup = true
		disable_apparmor = true
		restrict_oom_score_adj = true
		cni = {bin_dir = "$1", conf_dir = "$work/cni"}
		[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
		runtime_type = "io.containerd.runc.v2"
		options = {BinaryName = "$work/runc"}
	END
	daemon containerd containerd --config $work/containerd.toml
	wait_for "containerd answers" ctr version
}

start_kubelet() {
	cat >$work/kubelet.yaml <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		protectKernelDefaults: true
		cgroupsPerQOS: false
		enforceNodeAllocatable: []
		failSwapOn: false
		oomScoreAdj: 0
		makeIPTablesUtilChains: false
		resolvConf: ""
		imageGCHighThresholdPercent: 100
		evictionHard: {memory.available: 1Mi}
		volumePluginDir: $work/flex
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
	END
	daemon kubelet kubelet --config $work/kubelet.yaml --kubeconfig "$KUBECONFIG" --node-ip $address
	kubelet=$!
	wait_for "the host is ready" kubectl wait --timeout=0 --for=condition=Ready node/host1
}

restart_kubelet() {
	kill -KILL "$kubelet"
	wait "$kubelet" 2>/dev/null || true
	start_kubelet
}

# show_cluster is for a failure.
show_cluster() {
	kubectl get pods -A -o wide
	kubectl get events -A --field-selector type=Warning,reason!=MissingClusterDNS | tail -n 20
	tail -n 15 /var/log/pods/*/*/*.log $work/logs/{kubelet,origin}.log
}
