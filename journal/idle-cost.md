# The processor time of an idle node
