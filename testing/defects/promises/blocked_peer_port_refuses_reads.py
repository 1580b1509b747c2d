"""A firewall cuts region c off by dropping only the peer port. The leaders' HTTP ports still answer."""

from delayed_wan import blocked_ports, count_answers, cut_off_c
from harness import verdict

blocked_ports.add(7381)
answers = count_answers(cut_off_c(), 20)
verdict(set(answers) != {"old"}, f"the region that is cut off answered {answers}")
