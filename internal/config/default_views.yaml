views:
  card: {inputs: [price, stock]}
