# A quarter of the world on machines that carry few packets

## The question that one machine can't answer

On separate machines, `city --side 16` collapsed with 75,000 viewers, and nearly held with 7,500. Was that only the machines' limit of about 30,000 packets a second, or do
64 servers have trouble of their own at full speed? One machine can run that world only in slowed time, which makes its network and its disks seem many times faster than they are.
