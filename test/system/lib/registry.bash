# shellcheck shell=bash
# For the scripts about registries: a container disk, whose digest is $want.
truncate -s 32M disk.raw; printf 'label: gpt\n,\n' | sfdisk -q --no-tell-kernel disk.raw || broken sfdisk
head -c 3M /dev/urandom | dd of=disk.raw bs=1M seek=1 conv=notrunc iflag=fullblock status=none
want=$("$SB" publish disk.raw --name raw --store s 2>said) || broken publish
qemu-img convert -f raw -O qcow2 disk.raw disk.qcow2 && mkdir disk && mv disk.qcow2 disk && tar -czf layer.tgz disk || broken layer
openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -days 1 2>said || broken openssl
export SSL_CERT_FILE=$W/cert.pem DOCKER_CONFIG=$W

# pull publishes the disk from a registry, which its input changes in Python. It sets got to the digest, and code to the exit code.
pull() {
  { cat "$LIB/registry.py" -; echo 'serve()'; } >registry.py
  python3 registry.py 2>registry.log &
  wait_for test -e ready
  got=$(timeout 90 "$SB" publish oci://127.0.0.1:5000/vm:v1 --name rc1 --store s 2>said); code=$?
}
