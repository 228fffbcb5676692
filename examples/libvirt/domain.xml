<domain type="kvm">
  <name>example</name>
  <metadata>
    <!-- Swarmboot's hook gives the domain a clean disk of this image, or tag, at each start. -->
    <swarmboot:disk xmlns:swarmboot="urn:swarmboot:libvirt:1" image="latest" socket="/run/vms/example.sock"/>
  </metadata>
  <memory unit="GiB">1</memory>
  <os><type arch="x86_64">hvm</type></os>
  <features><acpi/></features>
  <devices>
    <disk type="network" device="disk">
      <driver name="qemu" type="raw" discard="unmap" error_policy="report"/>
      <source protocol="nbd">
        <host transport="unix" socket="/run/vms/example.sock"/>
        <reconnect delay="600"/>
      </source>
      <target dev="vda" bus="virtio"/>
    </disk>
    <serial type="file"><source path="/var/log/libvirt/qemu/example-console.log"/></serial>
  </devices>
</domain>
