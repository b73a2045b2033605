paths:
  order_status:    {tables: [order],       budget: 2s,  policy: escalate}
  prices:          {tables: [price, card], budget: 5s,  policy: escalate}
  stock_levels:    {tables: [stock],       budget: 30s, policy: degrade, max_stale: 1h}
  recommendations: {tables: [rec],         budget: 10m, policy: degrade, max_stale: 24h}
escalation:
  max_rate: 50000
  max_bypass_bandwidth: 64MiB
cache:
  max_memory: 1GiB
  delivery_reserve: 250ms
storage:
  cache_memory: 384MiB
