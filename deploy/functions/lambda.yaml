# aws cloudformation deploy --stack-name headstart-function --capabilities CAPABILITY_IAM \
#   --template-file deploy/functions/lambda.yaml --parameter-overrides Image=URI BrokerRole=NAME
# The brokers need: functions: {kind: lambda, target: ARN}
AWSTemplateFormatVersion: "2010-09-09"
Parameters:
  Image: {Type: String, Description: The ECR URI of the image from deploy/functions/Dockerfile.}
  BrokerRole: {Type: String, Description: The name of the IAM role that the brokers run with.}
  MaxInstances: {Type: Number, Default: 1000, Description: Equals functions.max_instances.}
Resources:
  FunctionRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Action: "sts:AssumeRole", Principal: {Service: lambda.amazonaws.com}}
      # It grants no logging, because Lambda would log each of thousands of calls a second.
  Function:
    Type: AWS::Lambda::Function
    Properties:
      PackageType: Image
      Code: {ImageUri: {Ref: Image}}
      Role: {"Fn::GetAtt": [FunctionRole, Arn]}
      # Lambda gives one vCPU at this size.
      MemorySize: 1769
      Timeout: 15
      # The account's concurrency quota must exceed this by 100.
      ReservedConcurrentExecutions: {Ref: MaxInstances}
  InvokePolicy:
    Type: AWS::IAM::Policy
    Properties:
      PolicyName: headstart-invoke-function
      Roles: [{Ref: BrokerRole}]
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Action: "lambda:InvokeFunction", Resource: {"Fn::GetAtt": [Function, Arn]}}
Outputs:
  Target: {Value: {"Fn::GetAtt": [Function, Arn]}}
