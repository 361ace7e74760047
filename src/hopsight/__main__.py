from hopsight.cli.main import main

main()
