# Where the time goes

## The questions

We wrote each of these down before renting its machines.

**1. Is one region on time on real hosts, and where does a render's time go there?** [Taking work from slow machines](slow-machines.md) was tested with signals that imitate a busy host, on one machine.
That cannot say whether real hosts' noise is the noise that we imitate, nor what a packet costs when it leaves the machine. With processes, the change still misses its own target of 0.05% late, at 0.11% to 0.13% over a whole run.

Lateness is a property of one region, so the smallest cluster that answers this has 112 cores: 16 leaders and 24 followers of two cores each, and eight application hosts of four. Two more machines of one core stay idle, to be pinged.
The rules are fixed beforehand:

- d8c3579b and the present build take turns on the same machines, three times each, at half of the highest rate. Each brings its own proxy. One series has only the hosts' own noise. Another also starves 30% of the servers,
  which are drawn anew for each pair, and include both copies of a shard.
- An application host's second is *void* if its own host took over 5% of it, or if its pings to both idle machines had a p99 over 10 ms. No server is ever left out. A trial with over a third of its seconds void is repeated once.
- Every trial is published, with and without its void seconds.
- It passes if all of the present build's trials have 99.9% on time in both series, without their void seconds, and d8c3579b fails the second series.
