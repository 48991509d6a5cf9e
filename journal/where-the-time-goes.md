# Where the time goes

## Question

One machine cannot show what a payment waits for when the three zones and the caller have their own cores, disks and network. Four machines of 8 cores answer that, at the full
size of the reference workload and then at rates that overload them.
