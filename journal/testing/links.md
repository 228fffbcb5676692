# Hosts' addresses, links and first uploads
