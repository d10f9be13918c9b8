# Replicas outside the view
